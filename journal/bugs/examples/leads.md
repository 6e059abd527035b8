# Leads on the examples and on tracing

| Lead | Result |
|---|---|
| Framingham, ASCVD and CKD-EPI may differ from their sources | Refuted. `test_clinical_scores.py` passes on the unchanged examples, at the corners of their ranges and on both sides of CKD-EPI's knots. The sources are in examples/README.md |
| MELD and NEWS2 may differ | Reproduced: [MELD](meld-exceeds-40.md), [NEWS2](news2-lacks-scale-2.md) |
| `(x > 0) + (x > 1)` counts, where NumPy's `+` of Booleans is a logical or | Unchanged. The manual defines a comparison as 1 or 0, and point scores that follow it would silently change |

Only excerpts of the sources were available, and the guideline's own table of the pooled cohort equations was not. Two
secondary tables disagree with the example in single entries (-3.114 as 3.114 and 86.61 as 86.16 in one, 1.957 as 1.857
and 1.769 as 1.767 in the other). For each of those, the CVrisk package agrees with the example. Its manual gives 16.7%
for the Framingham profile of the test, but its own test and its coefficients give 13.53%.
