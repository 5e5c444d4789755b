# What one faulty site costs the others

## Problem

A site's escrow, MACs and sealed shares are opaque to the leader, so their faults show late and at someone else.
A site that lies about its score stays out of scope: nothing here detects that.

| Fault | Before | Now |
|---|---|---|
| Invalid shares or commitment of a survivor | Every committed round with it was abandoned, with its charges | Released, 3 round trips later |
| Any invalid escrow of a dropout | The same | The same, if every survivor answers |
| Wrong MACs | 2 s + 3 round trips in each round that needs MACs, and alarms that blame the coordinator | One round trip, once per connection, and a notice that names the sender |
| Corrupt sealed shares | 2 more round trips in every round | The same in one round; then the leader ignores them while K others are connected |
| Wrong `Submit.pads` | 2 more round trips in every round | The same in one round; then the leader waits for that site's sealed shares |

`tests/virtual/test_faulty_sites.py` has each row, and compares every total with its plaintext sum.

## Escrows

| Option | Verdict |
|---|---|
| Verifiable secret sharing | Public-key work per share in every round, and it says nothing of the encrypted pair seeds |
| A checksum over the message | Catches only corruption after the escrow was computed, which TLS leaves little room for |
| Open one sacrificed escrow per session | Catches only a persistent fault, and needs a path that reveals both secrets of a site |
| **Ask the survivors for the seeds** | Nothing in the usual case. The others were not built. |

The escrow exists for a site that is gone. A survivor knows its own self-mask secret, and its pair seed with each
dropout. After it has revealed, it sends those on a `SeedRequest`. It has then seen K confirmations of the round's
only survivor set, and valid escrows would disclose exactly these values for that set. So a lying coordinator that calls
every escrow invalid gains nothing. The rank test counts the seeds, and finds a single score when any of the three
conditions is removed: revealed first, is a survivor, only dropouts' pair seeds.

A survivor's word for its secret must match its commitment, or else its shares. If both are wrong the round is
abandoned, since a detected fault would otherwise become an undetected wrong total. A pair seed has no such check. A wrong
one needs a second faulty site, which could as well send a wrong vector.

The leader blames an escrow only with a spare share, and once every connected site has revealed or a retransmission
is due: two corrupt reveals among K + 1 would frame an honest site. It aborts the uncommitted rounds of that site, which
costs no budget. It first closed the site's connection at once, but the other committed rounds need its secret. So the
session is rejected when the last of them ends.

## MACs

A receiver cannot tell a faulty sender from a coordinator that gave that sender other survivors, and the leader
cannot check either claim. So nobody is punished. The receiver answers `RejectMacs`, and its later requests have those
senders' signatures instead of their MACs. A false report changes only the reporter's own requests.

One invalid MAC is a notice. Two or more that prevent a reveal are an alarm, which names the senders and both
explanations. A coordinator that lies to just one site makes that site see K - 1 invalid MACs. All scripted
equivocations still raise the alarm.

## Submission pads

Wrong pads spoil every sealed share of their sender's self mask, so its secret misses its commitment. One holder's wrong
share has the same effect, so that is no proof, and the remedy must be harmless to an honest site.

| Option | Verdict |
|---|---|
| Compare with the later `Reveal`, and exclude the site | Loses its group's data to save 2 round trips, and stops a roster with exactly K sites. Not built. |
| Skip the sealed step while that site survives | Still 1 more round trip in every round. Not built. |
| **Each survivor seals its own self-mask secret too** | 16 bytes per message. The leader uses it only for a site whose pads failed on this connection. |

The K - c honest sites whose pads unlock that secret have sealed their shares of it for the same survivors, and its owner
has submitted. So it follows from their messages anyway. Using every survivor's secret would hide invalid shares until
their owner drops out, when they cost a round. Of 5 rounds with wrong pads, 5 needed the separate steps before, and 1 now.
The rank test finds a single score if a site that is no survivor seals its secret.

## Still costs the others

- A survivor whose shares and commitment are both wrong, a dropout's invalid escrow when a survivor has vanished too, or an
  invalid escrow with exactly K sites. Those rounds are abandoned. With 5% dropouts per round at 240 sites, the second
  is the usual case for a faulty dropout.
- Sealed shares that decrypt, but are wrong for most participants, cost 2 round trips whenever they are among the first K.
- After wrong `Submit.pads`, each round with that site waits for its sealed shares, for at most 2 round trips and 0.3 s.
- A site that falsely denies one encrypted share takes [its honest sender](../bugs/rounds/faulty-site.md) out of the round.
- A new leader finds the faulty site anew.
