# K14: PyTorch's exporters drop `divisor_override`

**Found by** an earlier test of random convolutional networks.

**Reproduced** with PyTorch 2.13: after `AvgPool2d(2, divisor_override=3)`, the files of both exporters differ from the module by 0.13.

| Exporter | The file | Result |
|---|---|---|
| The default one | Has the traced call, with its divisor, in the node's metadata | Refused by name, which was checked on a real export |
| TorchScript (`dynamo=False`) | Has the same bytes with and without the option | No fix is possible, because the converter gets only the file |

**Cost.** None.

**Tests.** `test_divisor_that_the_exporter_dropped_is_refused` fails on 0.5.0. `test_known_conversion_issues.py` has the other case.
