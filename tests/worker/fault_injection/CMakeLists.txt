add_executable(inject_faults main.cc defective_kernels.cc timed_flip.cc
  ../bootstrapped_plans.cc ../test_store.cc ../test_tenant.cc ../test_worker.cc)
keylease_set_target_options(inject_faults)
target_link_libraries(inject_faults PRIVATE keylease_worker keylease_client keylease_store_fakes
  keylease_compiler_support GTest::gmock)
set_target_properties(inject_faults PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
set_source_files_properties(defective_kernels.cc PROPERTIES COMPILE_OPTIONS
  "-O1;-mavx512f;-mavx512dq;-mavx512bw;-mavx512ifma;-mavx512vbmi")
# The functions through which timed_flip.cc finds a computing task's memory.
target_link_options(inject_faults PRIVATE
  LINKER:--wrap=_ZN8keylease4ckks5BlockC1EmNS0_8BlockUseE
  LINKER:--wrap=_ZN8keylease4ckks5BlockD1Ev
  LINKER:--wrap=_ZN8keylease6worker11Computation11PrepareStepERKSt8functionIFvmRKS2_IFvmEEEE
  LINKER:--wrap=_ZN8keylease6worker11Computation12AdvanceBuildEv
  LINKER:--wrap=_ZN8keylease6worker11Computation15DiagnoseFailureEv)

# The flips depend on timing, so CI runs only the defects.
add_test(NAME worker.ADefectiveMultiplierNeverChangesACheckedResult
  COMMAND inject_faults --circuits mean --flips 0 --defects 60)
add_test(NAME worker.ADefectiveMultiplierNeverChangesAMergedResult
  COMMAND inject_faults --merge --circuit-files ${CMAKE_CURRENT_SOURCE_DIR}/two_functions.json
    --flips 0 --defects 30)
set_tests_properties(worker.ADefectiveMultiplierNeverChangesACheckedResult
  worker.ADefectiveMultiplierNeverChangesAMergedResult PROPERTIES
  LABELS unit TIMEOUT 600 SKIP_RETURN_CODE 77)

add_executable(mask_defect_test mask_defect_test.cc defective_kernels.cc)
keylease_set_target_options(mask_defect_test)
target_link_libraries(mask_defect_test PRIVATE keylease_ckks GTest::gtest_main)
set_target_properties(mask_defect_test PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
add_test(NAME worker.MaskDefectTest COMMAND mask_defect_test)
set_tests_properties(worker.MaskDefectTest PROPERTIES LABELS unit TIMEOUT 600)
