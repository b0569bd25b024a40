# A connection was closed as idle while it received its reply

**Found by.** A model that wrote none of the code, testing the connection limit.

**Symptom.** A new connection cut a download of 15 MB.

**Cause.** A connection was busy only while its method ran.

**Fix.** It is busy until the reply is written.

**Test.** `TestConnectionIsBusyUntilItsReplyIsWritten`.
