"""What the cases share. README.md says what each file is for."""
