# One read and one write per turn

## Problem

After a zone's loss at peak, playing viewers got their parts over a second late, although the work that did not fit was about 0.3 s.

A player of a high rung awaits one part at a time. On a saturated worker, its request lay unread for 200 ms, because reads were deferred
until the end of a burst that never ended. The read was then due, and could not write. Its answer became due in turn, and left without its part.
So each part took two queues and two writes, and the player fell further behind with each, until it refetched on the lowest rung at 1.1 s.

## The design

- A deferred read waits only for the writes that were scheduled before it.
- A write first reads the connection's queued input.
- A connection that has written everything loses its position in the queue of writes.
- A due answer writes the connection's media too, while its request is within the budget and no input has waited for 300 ms.
