# A message that took over 30 s ended its connection

Found by the author of the site agent (a model). It was a recorded limit.

## Cause

Frames behind a long download exceeded the queue's age limit. During a long upload the site heard nothing, because its pings waited behind
the message, and the replica's stopped after 20 s.

## Fix

Time in which a long frame is being acknowledged does not count as queue age, and a replica keeps pinging while bytes arrive.

The last two calls of `asyncio.wait_for`, which can swallow a cancellation in Python 3.11, became `asyncio.timeout`. Neither was in a site,
and no hang was seen at them.

## Cost

A slow site stays connected for longer.

## Tests

`tests/coordinator/test_connection.py`, with simulated ticks. No real transfer of over 30 s was run.
