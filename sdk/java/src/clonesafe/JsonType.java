package clonesafe;

import java.lang.reflect.GenericArrayType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A class with the values of its own and its supertypes' type variables, or an array with its element type. */
record JsonType(Class<?> rawClass, Map<Type, JsonType> variables, JsonType elementType) {
    static final JsonType OBJECT = new JsonType(Object.class, Map.of(), null);

    static JsonType fromClass(Class<?> type) {
        return OBJECT.resolveType(type);
    }

    /** Resolves {@code type}, which occurs in a member of this class or of a supertype. */
    JsonType resolveType(Type type) {
        if (type instanceof Class<?> plain) {
            return new JsonType(plain, Map.of(), plain.isArray() ? resolveType(plain.getComponentType()) : null);
        } else if (type instanceof ParameterizedType parameterized) {
            Class<?> generic = (Class<?>) parameterized.getRawType();
            Type[] arguments = parameterized.getActualTypeArguments();
            Map<Type, JsonType> values = new HashMap<>();
            for (int index = 0; index < arguments.length; index++) {
                values.put(generic.getTypeParameters()[index], resolveType(arguments[index]));
            }
            return new JsonType(generic, values, null);
        } else if (type instanceof GenericArrayType array) {
            JsonType element = resolveType(array.getGenericComponentType());
            return new JsonType(element.rawClass.arrayType(), Map.of(), element);
        } else if (type instanceof WildcardType wildcard) {
            return resolveType(wildcard.getUpperBounds()[0]);
        }
        return resolveVariable((TypeVariable<?>) type);
    }

    private JsonType resolveVariable(TypeVariable<?> variable) {
        if (variable.getGenericDeclaration() instanceof Class<?> owner && owner != rawClass) {
            List<Type> supertypes = new ArrayList<>(Arrays.asList(rawClass.getGenericInterfaces()));
            supertypes.add(Objects.requireNonNullElse(rawClass.getGenericSuperclass(), Object.class));
            for (Type supertype : supertypes) {
                Type erased = supertype instanceof ParameterizedType generic ? generic.getRawType() : supertype;
                if (owner.isAssignableFrom((Class<?>) erased)) {
                    return resolveType(supertype).resolveVariable(variable);
                }
            }
        }
        return variables.getOrDefault(variable, OBJECT);
    }
}
