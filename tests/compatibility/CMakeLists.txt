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
foreach(archive 2e55e21 2e55e21-to-b65e0cf8 b65e0cf8 b65e0cf8-restored 73fdfa6f 73fdfa6f-restored)
  add_archive_test(ReleasedDataOpens ${archive} released_data_test.ReleasedDataTest)
  add_archive_test(ReleasedBackupOpens ${archive} released_data_test.ReleasedBackupTest)
endforeach()
add_archive_test(ReleasedStudiesContinue 73fdfa6f-studies study_test)
add_archive_test(OldDiskIsSetAside 2e55e21 released_data_test.OldDiskTest)
add_archive_test(UnknownSerialIsReported 2e55e21 released_data_test.OldCertificateTest)
add_archive_test(WrongPlansAreRefused 73fdfa6f-plans earlier_plan_test)
add_archive_test(MixedDisksAreRefused b65e0cf8-undone undone_restore_test)
foreach(archive b65e0cf8 b65e0cf8-restored 73fdfa6f 73fdfa6f-restored)
  add_archive_test(RecordedChangesHold ${archive} lifecycle_test.LifecycleTest)
endforeach()
foreach(archive b65e0cf8 b65e0cf8-restored)
  add_archive_test(DerivedSerialsAreRevoked ${archive} lifecycle_test.DerivedSerialTest)
endforeach()

# The programs of an imagined next release. Each file of next_release/ replaces the libraries' file
# of that name, because the linker takes no member of an archive whose symbols it already has.
add_library(keylease_next_release OBJECT next_release/leader_record.cc
  next_release/supported_versions.cc)
keylease_set_target_options(keylease_next_release)
target_link_libraries(keylease_next_release PRIVATE keylease_metadata)
foreach(program keylease keyleased)
  add_executable(next_${program} $<TARGET_OBJECTS:${program}>)
  target_link_libraries(next_${program} PRIVATE keylease_next_release
    $<TARGET_PROPERTY:${program},LINK_LIBRARIES>)
  add_dependencies(next_${program} ${program})
  set_target_properties(next_${program} PROPERTIES OUTPUT_NAME ${program} LINKER_LANGUAGE CXX
    RUNTIME_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/next-release)
endforeach()
add_test(NAME compatibility.RollingUpgradeFailsNoJob
  COMMAND Python3::Interpreter -B -m unittest rolling_upgrade_test -k no_job_fails
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
add_test(NAME compatibility.RestoreKeepsClusterVersion
  COMMAND Python3::Interpreter -B -m unittest rolling_upgrade_test -k a_restore_returns
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(compatibility.RollingUpgradeFailsNoJob compatibility.RestoreKeepsClusterVersion
  PROPERTIES TIMEOUT 600 PROCESSORS 2
  COST 100 ENVIRONMENT KEYLEASE_PROGRAM_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
