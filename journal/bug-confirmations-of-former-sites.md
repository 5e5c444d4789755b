# Confirmations over different sites were compared

**Found by:** an independent tester of the results (a model). A tester of the operator's tools (a model) found the same after `add-site`.

**How it showed:** After a revocation and an extension, the old winner kept a lead that came only from the removed group.

**Cause:** Old cohorts were multiplied by the present weights, so the removed sites vanished from a mean that contained them.

**Fix:** A study records the log index at which its dataset's active sites last changed. Earlier confirmations are repeated, and count only
while there is no later one, with an interval for any score at the sites that left or joined. Reported metrics use the same confirmations.

That alone left the `random` sampler confirming only the old winner, whose search release was too high. So the best trials from before
and from after the change are both confirmed.

**Cost:** One more confirmation in such an extension below 100 trials. Repeats after such a change start from none.

**Test:** `test_an_extension_uses_only_the_confirmations_of_the_present_sites`.
