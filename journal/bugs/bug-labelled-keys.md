# W14: three robots under GTSAM's labelled keys were read as one path

**Found by** the tester of files, a model. So a false closure was trusted: 16 m off, with exit 0.

**Cause.** Only a key's top byte named a robot.

**Fix.** A symbol's second byte does too.

**Test.** `tests/formats/test_dummies.py`. **Cost.** None.
