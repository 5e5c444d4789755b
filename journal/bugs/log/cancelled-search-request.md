# A cancelled search request logged an error on the follower

**Found** by a model, in the logs of `exactly_k160.toml` with 240 real sites: a follower logged `Unexpected [DecodeError]` with a traceback, at the level `error`.

**Cause.** The leader streams a request in chunks, and cancels the call if the follower seems unresponsive. gRPC then ends the server's iterator normally, so the follower decoded a prefix.
Nothing was lost, since no prefix of a request decodes, but an operator's alert on errors would fire for an ordinary timeout. The other requests of this call have one chunk.

**Fix.** `serve_request` answers an undecodable request with no bytes, which the caller would treat as a failed call. It costs nothing.

**Test.** `test_the_truncated_request_of_a_cancelled_call_raises_nothing`.
