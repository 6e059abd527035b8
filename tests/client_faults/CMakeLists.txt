# buffer_flip.cc replaces operator new, as the sanitizers do.
if(KEYLEASE_SANITIZER)
  return()
endif()
keylease_add_test(client_faults keylease_cli)
target_link_options(client_faults_test PRIVATE
  LINKER:--wrap=_ZN8keylease4ckks5BlockC1EmNS0_8BlockUseE
  LINKER:--wrap=_ZN8keylease4ckks5BlockD1Ev
  LINKER:--wrap=RAND_bytes_ex
  LINKER:--wrap=RAND_priv_bytes)
