foreach(model metadata_restart metadata_vacancy provisional_job scheduler_link spare_member
              spare_store study_approvals study_handover tenant_move)
  add_test(NAME models.${model} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run.sh quick ${model})
  set_tests_properties(models.${model} PROPERTIES TIMEOUT 900 COST 500)
endforeach()
