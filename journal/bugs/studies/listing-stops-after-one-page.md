# A consortium stopped at 128 studies or messages about holders (F65)

**Found by** a tester who followed earlier leads. `study create`, `list` and `sync` gave `PERMISSION_DENIED`, after the fourth to ninth generation for good.

**Cause.** A store derived a range's kinds of object from the directory of its first name. A second page begins in a subdirectory and ends beyond it, so it counted as a range of all kinds, which a gateway may not list.

**Fix.** The store uses the innermost directory that contains the whole range. That holds for every listing of every role.

**Tests.** `AccessPolicyTest.AListingMayContinueAfterAnyOfItsNames` and `StudyServiceTest.EveryListingContinuesBeyondOnePage` failed without the fix.

**Cost.** None. Stores of 0.5.0 refuse such a page until they are upgraded.
