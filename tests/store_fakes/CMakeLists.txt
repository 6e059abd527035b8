keylease_add_library(store_fakes keylease_store GTest::gmock)
