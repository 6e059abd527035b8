find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)

# Runs the test cases in the remaining arguments on `archive`.
function(add_archive_test name archive)
  add_test(NAME compatibility.${name}/${archive}
    COMMAND Python3::Interpreter -B -m unittest ${ARGN}
    WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  # The archives of one cluster have the same addresses.
  string(REGEX REPLACE "-to-.*" "" cluster ${archive})
  set_tests_properties(compatibility.${name}/${archive} PROPERTIES TIMEOUT 600 PROCESSORS 2
    RESOURCE_LOCK archive-${cluster} ENVIRONMENT
    "KEYLEASE_PROGRAM_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY};KEYLEASE_ARCHIVE=${archive}")
endfunction()

# Release 0.3.0 had no backups.
add_archive_test(ReleasedDataOpens 0.3.0 released_data_test.ReleasedDataTest)
foreach(archive 2e55e21 2e55e21-to-b65e0cf8 b65e0cf8 b65e0cf8-restored)
  add_archive_test(ReleasedDataOpens ${archive} released_data_test.ReleasedDataTest)
  add_archive_test(ReleasedBackupOpens ${archive} released_data_test.ReleasedBackupTest)
endforeach()
add_archive_test(OldDiskIsSetAside 2e55e21 released_data_test.OldDiskTest)
foreach(archive b65e0cf8 b65e0cf8-restored)
  add_archive_test(RecordedChangesHold ${archive} lifecycle_test)
endforeach()
