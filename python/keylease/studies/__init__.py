"""Statistics of several hospitals' records, from totals that reveal no hospital's part."""

from keylease._core import StudyStatus
from keylease.studies.analyses import (
    AlleleTest,
    Analysis,
    ChiSquare,
    Histogram,
    KaplanMeier,
    LinearFit,
    LogisticFit,
    LogRank,
    Summary,
    Totals,
)
from keylease.studies.consortium import Consortium
from keylease.studies.study import Study, StudyResult

__all__ = [
    "AlleleTest",
    "Analysis",
    "ChiSquare",
    "Consortium",
    "Histogram",
    "KaplanMeier",
    "LinearFit",
    "LogRank",
    "LogisticFit",
    "Study",
    "StudyResult",
    "StudyStatus",
    "Summary",
    "Totals",
]
