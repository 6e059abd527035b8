keylease_add_test(deployment keylease_deployment keylease_store keylease_store_fakes)

add_test(NAME deployment.MultiHostClusterSurvivesPartitions
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/multi_host_test.sh ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}
          ${PROJECT_SOURCE_DIR}/examples)
set_tests_properties(deployment.MultiHostClusterSurvivesPartitions PROPERTIES
  SKIP_RETURN_CODE 77 TIMEOUT 600 PROCESSORS 2 COST 500)

find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)
foreach(name one_name_server_fails every_name_server_fails replaced_hosts_return)
  add_test(NAME deployment.HostNameTest.${name}
    COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/host_name_test.py
            ${CMAKE_RUNTIME_OUTPUT_DIRECTORY} test_${name})
  set_tests_properties(deployment.HostNameTest.${name} PROPERTIES
    SKIP_RETURN_CODE 77 TIMEOUT 600 PROCESSORS 2)
endforeach()
