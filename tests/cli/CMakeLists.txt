keylease_add_test(cli keylease_cli)
