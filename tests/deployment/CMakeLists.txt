keylease_add_test(deployment keylease_deployment keylease_store keylease_store_fakes)

add_test(NAME deployment.MultiHostClusterSurvivesPartitions
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/multi_host_test.sh ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}
          ${PROJECT_SOURCE_DIR}/examples)
set_tests_properties(deployment.MultiHostClusterSurvivesPartitions PROPERTIES
  SKIP_RETURN_CODE 77 TIMEOUT 600 PROCESSORS 2 COST 500)
