# F17: the bedside service answered a reused identifier with another patient's risk

**Found by** a tester of the dependencies and examples.

**Cause.** It stored the first score of each request identifier, and nothing about the patient.

**Fix.** It also stores a digest of the patient, and answers another patient with status 409. The digests have a table of their own, so an existing database opens; its earlier identifiers get 409, since their patients are unknown.

**Test.** `test_the_bedside_service_stores_each_score_once` sends a second patient under one identifier.
