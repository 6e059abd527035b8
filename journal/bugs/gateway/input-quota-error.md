# PROM-16: a job just above the input quota got "upload token has expired"

**Found by** an independent test of tenancy.

**How it showed.** A batch of 100.1% of the quota was uploaded again and again, and never got `LIMIT_EXCEEDED`.

**Cause.** Admission left the last chunk out of the job's size, and its last part then ended the admission.

**Fix.** Near the quota, admission computes the ciphertexts' exact size and adds the bound of their framing.

**Cost.** A job of several parts is refused if it is within that bound of the quota: about 330 bytes per part and input.

**Test.** `AdmissionTest.ABatchJustAboveTheQuotaIsRefusedBeforeItsUpload`.
