# `/v1/robots` lacks its owners' covers

**Found by** a tester, a model.

**How it showed.** A settled peer had a robot with a late camera 16 sigma off, where the owner had 2.

**Cause.** A report had the path's own noise, and none of what the owner's answers add.

**Fix.** A report now has the lag, by the same `lags_of` as the owner's poses, and the camera's stretch. At rest it also has the doubts that the owner's last solve found, such as a spin's. It still lacks the shift of `raw_forces.py`, which is for path that was lost and issued raw.

**Test.** `test_a_peer_covers_what_the_owner_covers`, in `tests/engines/clustered/fleet/test_where_the_others_are.py`.
