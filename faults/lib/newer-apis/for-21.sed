/^import java\.lang\.classfile\.ClassFile;/s/ClassFile/Classfile/
s/java\.lang\.classfile/jdk.internal.classfile/
s/ClassFile\.ACC_/Classfile.ACC_/g
s/ClassFile\.StackMapsOption\.DROP_STACK_MAPS/Classfile.Option.generateStackmap(false)/
s/ClassFile\.ClassHierarchyResolverOption\.of/Classfile.Option.classHierarchyResolver/
s/\.\(loadConstant\|ldc\)(/.constantInstruction(/
s/\.loadLocal(/.loadInstruction(/
s/\.return_(TypeKind/.returnInstruction(TypeKind/
s/\.findOrThrow(\([a-z]*\))/.find(\1).orElseThrow()/
s/\.allocateFrom(/.allocateUtf8String(/
