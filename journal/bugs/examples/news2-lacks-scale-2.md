# The NEWS2 example had only the first SpO2 scale

**Found by** comparing the example with the Royal College of Physicians' chart, after a test of the Python client had
listed that as a lead.

**How it showed.** A patient with hypercapnic respiratory failure and a saturation of 90% got 3 points instead of 0.
Only the file's docstring mentioned the restriction. All other bands matched the chart.

**Cause and fix.** The circuit had no input for the scale. It now has `hypercapnic`, and the bands of scale 2 on air
and on oxygen.

**Cost.** One more input column, and two more products in depth. `saturation` is now the fifth column. On a busy machine
it scored 4,900 records per core-second, where 9,400 were measured before.

**Test.** `test_news2_has_every_band_of_the_chart` runs both ends of every band encrypted.
