add_test(NAME models.SpareStoreKeepsAcknowledgedObjects
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run.sh quick)
set_tests_properties(models.SpareStoreKeepsAcknowledgedObjects PROPERTIES TIMEOUT 900)
