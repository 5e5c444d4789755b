# Prediction layouts, and rounding in the sensitivity

## Layouts

0.2.0 read every array somehow: a background channel gave a Dice score of 0.965 for 0, and rows that did not sum to 1 a log loss
of 0.011 for 0.693. Two rules limit the fix. An interpretation chosen from all values would let one record change every other
record's contribution. A failure caused by a value would tell the coordinator about that value.

| Option | Verdict |
|---|---|
| Detect logits from their range, and apply softmax | Rejected: one record switches the interpretation. Per record, the logits (0.3, 0.7) are misread |
| Fail the training on invalid values | Rejected: a noiseless answer about one record |
| Shapes select the interpretation. An invalid record gets the worst value, and the first health check refuses the trainer | Chosen |
| Rank two columns by their floating-point difference | Right for logits and probabilities, but ties all probabilities below 1e-16. The exact difference does not |
| Refuse every mask array with four axes | Chosen in the [review](privacy-review.md). It is never wrong, and trainers of volumes must add an axis of size 1 |
| Refuse short outer axes, and labels that never overlap along one | Chosen at first, but five or more overlapping channels were read as a volume |

More predictions than `validation_records` are refused, since the count is the only evidence of a repeated record.

## Rounding

The charge assumed exact scores. `log_loss@1.6e-322` has subnormal means in steps of 1/32, and a range such as [1e11, 1e11 + 0.001]
has the same fault. A third case needs no odd range: with a weight that puts one record's effect just below an integer, an error of
one ulp moved the encoding by one more unit. At 10 million records that was 4 times the charge. The margin was relative to the
sensitivity, but the error is relative to the range.

The charge now includes 2^-38 of the range, and ranges whose rounding could exceed that are declined. At a weight of 1, no charge
below 16,384 records changes. The limit is not part of the schema, because stored studies must still load.
`tests/metrics/test_encoded_sensitivity.py` finds all three cases in 0.2.0.
