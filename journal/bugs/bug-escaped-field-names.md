# An extra field with a quote in its name was dropped

**Found by** the model that fixed L14, as what it had left. The robot stored `wheel 12"` and gave it back, but the feeder, `convert` and the client left it out.

**Cause.** Extra fields ride on a struct, and msgspec writes a struct's field names unescaped, so it forbids quotes, backslashes and control characters in them.

**Fix.** Such fields are kept together in one attribute, `escaped_fields`, and `encodable` spreads them again wherever a measurement is posted or written.
A field that really has that name goes in there too.

**Test.** `test_a_field_with_a_quote_in_its_name_is_fed_too`. As an expected failure it looked at the feeder's structs. It now converts a recording, feeds a real
robot, and posts what the client reads back. **Cost.** One more call for each measurement that is posted.
