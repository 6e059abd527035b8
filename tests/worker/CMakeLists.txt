keylease_add_test(worker keylease_worker keylease_client keylease_store_fakes
  keylease_compiler_support)

# The backups in these archives have plans of earlier releases.
set(released_data ${CMAKE_CURRENT_BINARY_DIR}/released-data)
foreach(release 2e55e21 b65e0cf8)
  set(archive ${PROJECT_SOURCE_DIR}/tests/compatibility/${release}.tar.xz)
  if(NOT EXISTS ${released_data}/${release})
    file(ARCHIVE_EXTRACT INPUT ${archive} DESTINATION ${released_data}/${release} PATTERNS "*backup*")
  endif()
endforeach()
set_source_files_properties(random_plans_test.cc PROPERTIES
  COMPILE_DEFINITIONS KEYLEASE_RELEASED_DATA_DIRECTORY="${released_data}")

# The functions through which bit_flip_injector.cc reaches a running task.
target_link_options(worker_test PRIVATE
  LINKER:--wrap=_ZN8keylease4ckks5BlockC1EmNS0_8BlockUseE
  LINKER:--wrap=_ZN8keylease4ckks5BlockD1Ev
  LINKER:--wrap=_ZN8keylease4ckks8Checksum6UpdateERKNS0_5BlockE
  LINKER:--wrap=_ZN8keylease4ckks19SerializeCiphertextB5cxx11ERKNS0_7ContextERKNS0_10CiphertextE
  LINKER:--wrap=_ZNK8keylease4ckks11LimbKernels10ForwardNttEPKlmmNS0_9ReductionEPm
  LINKER:--wrap=_ZNK8keylease4ckks13SlotTransform19ComputeCoefficientsIdEESt6vectorIdSaIdEESt4spanIKT_Lm18446744073709551615EEmd
  LINKER:--wrap=_ZNK8keylease4ckks13SlotTransform19ComputeCoefficientsISt7complexIdEEESt6vectorIdSaIdEESt4spanIKT_Lm18446744073709551615EEmd
  LINKER:--wrap=_ZN8keylease4ckks15ParseCiphertextERKNS0_7ContextESt17basic_string_viewIcSt11char_traitsIcEE
  LINKER:--wrap=_ZN8keylease4plan9ParsePlanESt17basic_string_viewIcSt11char_traitsIcEE)

foreach(instruction_set portable avx2)
  add_test(NAME worker.RandomPlansTest/${instruction_set}
    COMMAND worker_test --gtest_filter=RandomPlansTest.Compiled*)
  set_tests_properties(worker.RandomPlansTest/${instruction_set} PROPERTIES LABELS unit TIMEOUT 600
    ENVIRONMENT "KEYLEASE_INSTRUCTION_SET=${instruction_set};KEYLEASE_RANDOM_PLAN_COUNT=40")
endforeach()

if(CMAKE_SYSTEM_PROCESSOR MATCHES "x86_64|AMD64" AND NOT KEYLEASE_SANITIZER)
  add_subdirectory(fault_injection)
endif()
