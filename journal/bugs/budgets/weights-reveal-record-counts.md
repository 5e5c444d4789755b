# Weights told every site each group's smallest record count

**Found by** an independent tester who followed earlier leads (a model), in a site's own ledger.

**Cause.** The weights were exact ratios, and every site needs all of them to check a cohort's effective size.

**Fix.** They are rounded down to multiples of 0.05. Rounding to the nearest raised the noise of a 240-site plan by 9%.

**Cost.** A weight is up to 0.05 lower, and still places a group's smallest count within 5% of the cap. The planned noise depends on
the smallest capacity, without naming its site. An exported log has every profile.

**Test.** `test_weights_do_not_distinguish_similar_record_counts`.
